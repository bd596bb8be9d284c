package main

import (
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"quillhouse.example/pemba/internal/lab/must"
)

// postgres is a PostgreSQL server of a test's own. It listens only on a socket in its folder.
type postgres struct {
	t             *testing.T
	programs, dir string
	// account is set if the test runs as root, which PostgreSQL does not.
	account *syscall.Credential
	server  *exec.Cmd
	pool    *pgxpool.Pool
}

// findPrograms returns the folder of PostgreSQL's programs, which Debian leaves off the PATH.
func findPrograms(t *testing.T) string {
	found := must.Get(filepath.Glob("/usr/lib/postgresql/*/bin/initdb"))
	if onPath, err := exec.LookPath("initdb"); err == nil {
		found = append(found, must.Get(filepath.EvalSymlinks(onPath)))
	}
	if len(found) == 0 {
		const reason = "PostgreSQL's server is not installed: initdb is neither on the PATH nor in /usr/lib/postgresql"
		if os.Getenv("CI") != "" {
			t.Fatal(reason)
		}
		t.Skip(reason)
	}
	return filepath.Dir(found[len(found)-1])
}

func startPostgres(t *testing.T) *postgres {
	p := &postgres{t: t, programs: findPrograms(t)}
	// Another account cannot enter t.TempDir, and a socket's path must be short.
	p.dir = must.Get(os.MkdirTemp("", "pg")) //nolint:usetesting // See above.
	t.Cleanup(func() { _ = os.RemoveAll(p.dir) })
	if os.Geteuid() == 0 {
		nobody := must.Get(user.Lookup("nobody"))
		uid, gid := must.Get(strconv.Atoi(nobody.Uid)), must.Get(strconv.Atoi(nobody.Gid))
		p.account = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		must.Do(os.Chown(p.dir, uid, gid))
	}
	if output, err := p.command("initdb", "-D", "data", "--username=test", "--auth=trust", "--no-sync", "--no-locale", "--encoding=UTF8").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	p.pool = must.Get(pgxpool.New(t.Context(), "user=test dbname=postgres port=5432 pool_max_conns=12 host="+p.dir))
	t.Cleanup(p.pool.Close)
	t.Cleanup(p.crash)
	p.start()
	return p
}

func (p *postgres) command(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.programs, program), arguments...)
	command.Dir, command.SysProcAttr = p.dir, &syscall.SysProcAttr{Credential: p.account}
	return command
}

func (p *postgres) start() {
	log := must.Get(os.Create(filepath.Join(p.dir, "log")))
	defer log.Close()
	p.server = p.command("postgres", "-D", "data", "-k", p.dir, "-p", "5432", "-c", "listen_addresses=", "-c", "fsync=off", "-c", "shared_buffers=16MB")
	p.server.Stderr = log
	must.Do(p.server.Start())
	for deadline := time.Now().Add(2 * time.Minute); p.pool.Ping(p.t.Context()) != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("PostgreSQL did not start:\n%s", must.Get(os.ReadFile(log.Name())))
		}
	}
}

// crash stops the server without a checkpoint, so that it must recover from its log.
func (p *postgres) crash() {
	_ = p.server.Process.Signal(syscall.SIGQUIT)
	_ = p.server.Wait()
	p.pool.Reset()
}
