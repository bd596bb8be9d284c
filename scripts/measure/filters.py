#!/usr/bin/env python3
"""Times every shape of filter on one node, in reads, preconditions, deletions and changes of schema.

Usage: filters.py PEMBA DOCUMENTS [PORT]. There are 2.3 relationships for each document, and 500,000 more.
"""
import http.client, json, statistics, subprocess, sys, tempfile, time

PEMBA, DOCUMENTS, PORT = sys.argv[1], int(sys.argv[2]), int((sys.argv[3:] or [16600])[0])
SCHEMA = """definition user {}
definition team { relation member: user }
definition folder {
    relation parent: folder
    relation viewer: team#member
}
definition doc {
    relation parent: folder
    relation viewer: user | team#member
    relation banned: user
    %s
}"""


def rows():
    for d in range(DOCUMENTS):
        yield f"doc:t{d // 25}-{d % 25}#parent@folder:f{d // 10}\ndoc:t{d // 25}-{d % 25}#viewer@user:u{d % 20000}\n"
    for f in range(DOCUMENTS // 10):
        yield f"folder:f{f}#parent@folder:p{f // 8}\nfolder:f{f}#viewer@team:g{f % 2000}#member\ndoc:t{f}-x#viewer@user:wide\n"
    for u in range(500000):
        yield f"team:all#member@user:u{u}\n"
    yield "doc:t1-1#viewer@team:all#member\ndoc:t2-2#banned@user:u2\n"


def subject(kind, name=""):
    return {"optionalSubjectFilter": {"subjectType": kind, "optionalSubjectId": name}}


DOC, TEAM = {"resourceType": "doc"}, {"resourceType": "team", "optionalResourceId": "all"}
SHAPES = {
    "Object": DOC | {"optionalResourceId": "t7-7"},
    "Subject": subject("user", "u7"),
    "Large object, relation and user": TEAM | {"optionalRelation": "member"} | subject("user", "u9"),
    "Large object and user": TEAM | subject("user", "u8"),
    "Wide subject and prefix": DOC | {"optionalResourceIdPrefix": "t99-"} | subject("user", "wide"),
    "Type and relation": DOC | {"optionalRelation": "banned"},
    "Relation": {"optionalRelation": "banned"},
    "Type and subject type": DOC | subject("team"),
    "Type and prefix": DOC | {"optionalResourceIdPrefix": "t1234-"},
    "Id": {"optionalResourceId": "t8-8"},
}


def post(path, body):
    """Returns the milliseconds that a call took, and its reply."""
    conn, began = http.client.HTTPConnection("127.0.0.1", PORT), time.monotonic()
    conn.request("POST", "/v1/" + path, json.dumps(body), {"Authorization": "Bearer filters"})
    response = conn.getresponse()
    text = response.read().decode()
    if response.status != 200 or '"error"' in text:
        raise ConnectionError(text)
    return 1000 * (time.monotonic() - began), text


def median(path, body):
    """Repeats a call for 3 s, or 101 times."""
    times = []
    while sum(times) < 3000 and len(times) < 101:
        times.append(post(path, body)[0])
    return f"{statistics.median(times):.1f}"


def measure(directory):
    for _ in range(100):
        try:
            post("schema/write", {"schema": SCHEMA % "relation unused: user"})
            break
        except OSError:
            time.sleep(0.1)
    with open(directory + "/rows.txt", "w") as file:
        file.writelines(rows())
    subprocess.run([PEMBA, "import", file.name, "--key=filters", f"--endpoint=127.0.0.1:{PORT}"], check=True, capture_output=True,
                   env={"XDG_CACHE_HOME": directory})
    time.sleep(DOCUMENTS / 400000)  # Merges and the loading of lists end.
    print("| Filter | Rows | First read, ms | Read | Precondition | Deletion |\n|---|--:|--:|--:|--:|--:|")
    for name, shape in SHAPES.items():
        first, text = post("relationships/read", {"relationshipFilter": shape})
        if first > 100:  # Two passes start an index.
            post("relationships/read", {"relationshipFilter": shape})
            time.sleep(DOCUMENTS / 500000)
        read = median("relationships/read", {"relationshipFilter": shape})
        deletion = post("relationships/delete", {"relationshipFilter": shape})[0]
        guarded = median("relationships/write", {"optionalPreconditions": [{"operation": "OPERATION_MUST_NOT_MATCH", "filter": shape}]})
        print(f"| {name} | {text.count('readAt')} | {first:.1f} | {read} | {guarded} | {deletion:.1f} |", flush=True)
    print(f"\nDropping an unused relation: {post('schema/write', {'schema': SCHEMA % ''})[0]:.1f} ms")


with tempfile.TemporaryDirectory() as work:
    server = subprocess.Popen([PEMBA, "serve", "--data", work + "/data", "--listen", f"127.0.0.1:{PORT}", "--key=filters", "--memory=4GiB"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        measure(work)
    finally:
        server.kill()
        server.wait()
