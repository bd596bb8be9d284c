package config

import (
	"strings"
	"testing"
)

func TestAURLIsToldFromAPath(t *testing.T) {
	for _, url := range []string{
		"s3://bucket", "S3://bucket/", " gs://bucket", "https://host/x", "file:///x", "s3:/bucket", "s3:bucket/x",
		"/backups/s3://bucket", "ana@host.example:/backups", "ana@host:backups", "backup-host:pemba", "host.example:~/x",
		"10.0.0.15:2030", "my_remote:bucket", "s3:2030-backups", "host:", ":s3:bucket", "[::1]:backups", "host:backup-09:30",
	} {
		if CheckPath("DIR", url) == nil {
			t.Errorf("%q is taken for a path", url)
		}
	}
	for _, path := range []string{
		"", "-", "/a//b", "./s3:/bucket", "2030-01-07T09:30:00Z", "backup-09:30/live", "/mnt/host:/x", "monday09:30",
		"2030-01-07T09:30:00+01:00", "backups/host:x",
	} {
		if err := CheckPath("DIR", path); err != nil {
			t.Errorf("%q gives %v", path, err)
		}
	}
}

func TestNoSettingTakesAURLForAPath(t *testing.T) {
	for _, text := range []string{"data: URL", "credentials: URL", "clients: {keys: URL}", "clients: {tls_cert: URL}", "clients: {tls_key: URL}"} {
		if _, err := load(t, t.TempDir(), strings.Replace(text, "URL", `"s3://bucket"`, 1)); err == nil || !strings.Contains(err.Error(), "begins a URL") {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
