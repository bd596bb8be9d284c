package decisions

import (
	"compress/gzip"
	"io"
	"os"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testbucket"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/platform/config"
)

func TestAllThatIsLoggedReachesTheBucket(t *testing.T) {
	getenv, dir := testbucket.Start(t).Through(t, nil), t.TempDir()
	for _, name := range []string{"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_CA_BUNDLE"} {
		t.Setenv(name, getenv(name))
	}
	for _, id := range []string{"first", "second"} {
		l := must.Get(Open(config.DecisionLog{File: dir + "/log", Bucket: testbucket.URL + "/logs"}, "east-1", t.TempDir(), quiet))
		l.Record(decision("web", "doc", id, Denied))
		close(l.stop)
		<-l.done
	}
	b, prefix := must.Get(bucket.Open(t.Context(), testbucket.URL, getenv)), testbucket.URL+"/logs/east-1/"
	var text []byte
	for _, entry := range must.Get(b.List(prefix)) {
		text = append(text, must.Get(io.ReadAll(must.Get(gzip.NewReader(must.Get(b.Open(prefix+entry.Name))))))...)
	}
	if got, left := summary(parse(text)), must.Get(os.ReadDir(dir)); got != "started first stopped started second stopped" || len(left) > 0 {
		t.Errorf("the bucket has %q, and the disk %v", got, left)
	}
}
