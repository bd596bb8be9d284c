#!/usr/bin/env python3
"""One case of tenfold.sh: takes `pemba serve` through an import, writes, merges, a save and two restarts.

    tenfold.py PEMBA PORT FOLDER DIMENSION SIZE CONFINE...

CONFINE is the prefix of a command that runs under the cap. The case prints each phase's peak of
anonymous memory. It exits 1 if the node dies, or if a check of accepted data fails or is wrong.
"""
import collections, glob, http.client, json, os, subprocess, sys, threading, time

PEMBA, PORT, FOLDER, DIMENSION, SIZE, *CONFINE = sys.argv[1:]
SIZE, KEY, MEMORY = int(SIZE), os.environ["PEMBA_KEY"], os.environ["MEMORY"]
PATIENCE, MOST_WRITES = 90, 300_000
SCHEMA = """use expiration
caveat listed(ip string, allowed string) { allowed.contains(ip) }
definition user {}
"""
GROUP = """definition %s {
  relation member: user | user with expiration | user with listed | %s#member | %s#member with expiration | %s#member with listed
}
"""

# A row makes a subject a member of a group. Its context, if it has one, is of about so many bytes.
Row = collections.namedtuple("Row", "group subject expires context_bytes", defaults=(False, 0))


def spread(i, **payload):
    """2,000 users each join some of 100,000 groups."""
    return Row(f"group:g{(i % 2000 * 7919 + i // 2000 * 13) % 100_000}", f"user:u{i % 2000}", **payload)


# Each dimension has a number of rows to import, and a function from an index to a row.
ROWS, row = {
    "members": (SIZE, lambda i: Row("group:all", f"user:u{i}")),
    "subgroups": (SIZE, lambda i: Row("group:all", f"group:g{i}#member")),
    "memberships": (SIZE, lambda i: Row(f"group:g{i}", "user:one")),
    "expiring": (SIZE, lambda i: spread(i, expires=True)),
    "expiring-subgroups": (SIZE, lambda i: Row("group:all", f"group:g{i}#member", expires=True)),
    "conditional": (SIZE, lambda i: spread(i, context_bytes=20)),
    "conditional-subgroups": (SIZE, lambda i: Row("group:all", f"group:g{i}#member", context_bytes=20)),
    "contexts": (15_000, lambda i: Row(f"group:h{i}", f"group:g{i}#member", context_bytes=SIZE)),
    "contexts-of-subgroups": (5_000, lambda i: Row("group:all", f"group:g{i}#member", context_bytes=SIZE)),
    "contexts-of-members": (15_000, lambda i: Row("group:all", f"user:u{i}", context_bytes=SIZE)),
    "types": (500_000, lambda i: Row(f"kind{i % SIZE}:g{i // SIZE // 5}", f"user:u{i // SIZE}")),
    "threads": (2_000_000, lambda i: spread(i, expires=True)),
}[DIMENSION]
TYPES = [f"kind{t}" for t in range(SIZE)] if DIMENSION == "types" else ["group"]
THREADS = SIZE if DIMENSION == "threads" else 2


def expiry(i):
    return "2099-01-%02dT%02d:%02d:%02dZ" % (1 + i // 86400 % 28, i // 3600 % 24, i // 60 % 60, i % 60)


def context(i, r):
    return {"allowed": f"ip{i}.".ljust(r.context_bytes, "x")}


def line(i):
    r = row(i)
    caveat = f"[listed:{json.dumps(context(i, r))}]" if r.context_bytes else ""
    return f"{r.group}#member@{r.subject}{caveat}{f'[expiration:{expiry(i)}]' if r.expires else ''}\n"


def reference(name):
    return dict(zip(("objectType", "objectId"), name.split(":")))


def ends(r):
    subject, _, relation = r.subject.partition("#")
    return {"resource": reference(r.group), "subject": {"object": reference(subject), "optionalRelation": relation}}


def update(i, operation):
    r = row(i)
    relationship = {**ends(r), "relation": "member"}
    if operation == "TOUCH" and r.expires:
        relationship["optionalExpiresAt"] = expiry(i)
    if operation == "TOUCH" and r.context_bytes:
        relationship["optionalCaveat"] = {"caveatName": "listed", "context": context(i, r)}
    return {"operation": "OPERATION_" + operation, "relationship": relationship}


def call(path, body=None):
    """Returns the status, or 0 if there was no reply, and the text."""
    conn = http.client.HTTPConnection("127.0.0.1", int(PORT), timeout=PATIENCE)
    try:
        conn.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + KEY})
        reply = conn.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        conn.close()


def metric(name):
    values = [l.split()[1] for l in call("/metrics")[1].splitlines() if l.startswith(f"pemba_{name} ")]
    return float(values[0]) if values else None


class Died(Exception):
    pass


class Node:
    def __init__(self):
        self.process, self.peak_mib = None, 0
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        while True:
            try:
                with open(f"/proc/{self.process.pid}/status") as f:
                    self.peak_mib = max([self.peak_mib] + [int(l.split()[1]) >> 10 for l in f if l.startswith("RssAnon")])
            except (OSError, AttributeError):
                pass  # It is not running.
            time.sleep(0.01)

    def start(self):
        with open(FOLDER + "/serve.log", "a") as log:
            self.process = subprocess.Popen(
                [*CONFINE, PEMBA, "serve", "--data", FOLDER + "/data", "--listen", f"127.0.0.1:{PORT}", "--memory", MEMORY],
                stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": str(THREADS)})
        if not self.wait(lambda: call("/healthz")[0] == 200):
            raise Died("it did not become healthy")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def require_alive(self):
        if self.process.poll() is not None:
            raise Died(f"it ended with status {self.process.returncode}")

    def wait(self, holds, seconds=PATIENCE):
        deadline = time.time() + seconds
        while not (held := holds()) and time.time() < deadline:
            self.require_alive()
            time.sleep(0.2)
        self.require_alive()
        return held


class Case:
    """Its phases each return a remark. The rows from first up to end are stored."""

    def __init__(self):
        self.node, self.first, self.end, self.faults, self.bases = Node(), 0, 0, 0, set()

    def load(self):
        self.node.start()
        status, text = call("/v1/schema/write", {"schema": SCHEMA + "".join(GROUP % ((t,) * 4) for t in TYPES)})
        if status != 200:
            return "schema refused: " + text
        with open(FOLDER + "/rows", "w") as f:
            f.writelines(map(line, range(ROWS)))
        done = subprocess.run([PEMBA, "import", FOLDER + "/rows", "--endpoint", f"127.0.0.1:{PORT}"],
                              env={**os.environ, "XDG_CACHE_HOME": FOLDER}, capture_output=True, text=True)
        os.remove(FOLDER + "/rows")
        if done.returncode != 0:
            return "refused: " + done.stderr.strip()[-300:]
        self.end = ROWS
        return self.verify()

    def write(self):
        """Adds up to a third as many rows again, and deletes a tenth as many as it adds."""
        self.bases, count = self.segments(), min(ROWS // 3, MOST_WRITES)
        batch = max(10, min(900, 1_000_000 // (1 + row(0).context_bytes)) // 10 * 10)
        for _ in range(count // batch):
            added, deleted = range(self.end, self.end + batch), range(self.first, min(self.first + batch // 10, self.end))
            body = {"updates": [update(i, "TOUCH") for i in added] + [update(i, "DELETE") for i in deleted]}
            self.node.wait(lambda: self.send(body) not in (0, 503))
            if self.reply[0] != 200:
                self.first += len(deleted) * (self.reply[0] in (0, 503))  # They may have gone.
                return f"refused after {self.end} rows: {self.reply}"
            self.first, self.end = deleted.stop, added.stop
        return self.verify()

    def send(self, body):
        self.reply = call("/v1/relationships/write", body)
        return self.reply[0]

    def segments(self):
        return set(glob.glob(FOLDER + "/data/**/*.segment", recursive=True))

    def settle(self):
        """Waits for the skeleton to be saved, and for the store's files to stay the same for 5 s."""
        saved = self.node.wait(lambda: glob.glob(FOLDER + "/data/**/skeleton", recursive=True), 30)
        self.node.wait(lambda: (before := self.segments(), time.sleep(5)) and before == self.segments())
        return f"{'merged' if self.segments() - self.bases else 'no merge'}, {'saved' if saved else 'no save'}"

    def restart(self):
        self.node.kill()
        self.node.start()
        return self.verify()

    def verify(self):
        """Waits for the node to be warm, and checks rows that are stored and one that was deleted."""
        warm = self.node.wait(lambda: time.sleep(1) or metric("warming") == 0)
        remarks = [] if warm else ["still warming"]
        stored = [self.first, (self.first + self.end) // 2, self.end - 1] if self.end else []
        for i in stored + [0] * (self.first > 0):
            status, text = call("/v1/permissions/check", {
                **ends(row(i)), "permission": "member", "context": {"ip": f"ip{i}."}, "consistency": {"fullyConsistent": True}})
            if status != 200 or ("HAS_PERMISSION" in text) != (i in stored):
                self.faults += 1
                remarks.append(f"check of row {i}: {status} {text[:250]}")
                break
        if metric("skeleton_subjects") == 0:
            remarks.append("no subjects")
        if metric("skeleton_omitted_types"):
            remarks.append("types omitted")
        return ", ".join(remarks)

    def run(self):
        for name, phase in [("import", self.load), ("writes", self.write), ("merge and save", self.settle),
                            ("restart", self.restart), ("second restart", self.restart)]:
            if "restart" not in name and self.node.process and self.node.process.poll() is not None:
                continue
            self.node.peak_mib, began, remark = 0, time.time(), ""
            try:
                remark = phase()
                self.node.wait(lambda: False, 2)
            except Died as death:
                self.faults, remark = self.faults + 1, f"DIED: {death}. {remark}"
            print(f"{DIMENSION}={SIZE} {name}: {self.node.peak_mib} MiB, {time.time() - began:.0f} s. {remark}", flush=True)


case = Case()
try:
    case.run()
finally:
    case.node.kill()
sys.exit(case.faults > 0)
