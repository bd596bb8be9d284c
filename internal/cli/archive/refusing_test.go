package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
)

func refusingBases(node grpc.ClientConnInterface) grpc.ClientConnInterface {
	return hooked{node, func(method string, call func() error) error {
		if method == loading.BackupMethod {
			return status.Error(codes.PermissionDenied, "invalid key")
		}
		return call()
	}}
}

func TestABackupGetsItsBasesThoughItsFirstNodeRefusesItsKey(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.settle()
		f.Nodes, f.dir = slices.Insert(f.Nodes, 0, refusingBases(f.Nodes[0])), f.TempDir()
		f.follow()
		f.settle()
		f.follow()
		must.Do(os.Remove(filepath.Join(f.list().bases[0].dir, schemaFile)))
		time.Sleep(2 * tendInterval)
		f.settle()
		f.restored(Until{}).want(viewers(20))
	})
}

func TestAFollowerEndsIfItsOnlyBaseHasLostAFileAndItGetsNoOther(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.settle()
		f.Nodes[0] = refusingBases(f.Nodes[0])
		f.follow()
		must.Do(os.Remove(filepath.Join(f.list().bases[0].dir, schemaFile)))
		time.Sleep(2 * tendInterval)
		if err := f.stop(); err == nil || !strings.Contains(err.Error(), "no sound base") {
			f.Errorf("the follower ended with %v", err)
		}
	})
}

func TestAFollowerEndsIfTheFileThatItWritesIsLost(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"removed": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			return local.replaceFile(filepath.Dir(path), filepath.Base(path), bytes.NewReader(must.Get(os.ReadFile(path))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
				synctest.Wait()
				must.Do(lose(f.changesFiles()[0]))
				time.Sleep(2 * time.Second)
				if err := f.stop(); err == nil || !strings.Contains(err.Error(), "follow into a new directory") {
					f.Errorf("the follower ended with %v", err)
				}
			})
		})
	}
}
