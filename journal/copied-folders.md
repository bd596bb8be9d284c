# Telling a voter's copied folder from its own

## The problem

[Old disks of a whole earlier membership](bugs/grown-old-disk.md) lead if nobody who knows better reaches them. That was argued to have no fix, since they look like a restart after a power cut.
[A second reader](faults-without-a-fix.md) saw that the argument covers only snapshots of a device. A file that is copied is another file, and the filesystem knows it.

It matters most for a log that grew from one voter or two. To restore such a machine from a backup of its files, config file included, is to put back a minority of the voters, which the manual calls safe.
On real processes, a log grew from one voter to three, and the first machine's folders were put back with `cp -a` while the other two were paused. In 12 s it acknowledged 102 writes, and allowed a revoked user 102 times.

## How to notice a copy

| Option | Verdict |
|---|---|
| The folder's inode | A folder that is removed and made again often gets the same one, and a copy over the folder keeps it. Some filesystems number them anew at each mount |
| A file's time of change | No copy can set it. But `chown` and `chmod` do, and Kubernetes may run those at every mount, so a power cut would need the operator |
| A file's time of birth, written in that file | Chosen. It outlasts a rename, a change of mode and a reboot |

A copy that is written over the folder keeps the births of the files that are there. So the voter makes a new file at each change of members, which is the only thing that makes a copy unsafe.
A copy keeps its old file until it has followed a leader or had the operator's word, or a second start would make an original of it.

## What a copy does

| Option | Verdict |
|---|---|
| It counts as a disk at a new address | Not built. Such a disk is no witness, so one copy beside an outage would wait where it resumes today |
| It waits only among one voter or two | That leaves the same loss for three whose machines have all been replaced |
| It waits while every disk that it hears is a copy or empty | Built first. [One voter that had missed its own removal](bugs/one-original-among-copies.md) ended the wait |
| **It waits until half of the voters answer with their own disks** | Chosen. It only adds a wait, so nothing that the search has shown changes |

`pemba voter rollback` ends the wait, since it already was the next step after a cluster is put back, and it needs every voter. It refuses if it can itself reach a log that runs.
At first it accepted the copies before it looked who was missing, as an independent tester (a model) noticed. It now accepts none unless every member and every listed voter answers: `TestARollbackAcceptsNoCopyWhileAVoterIsMissing` failed before that. A move or an override also does, and [`pemba local`](bugs/copied-local-hangs.md) needs none.

## Result and cost

The same run acknowledged and allowed nothing, both into a new folder and over the old one, and the voter rejoined 0.5 s after the others woke.

A cluster whose voters' folders are mostly copied at once, and keep their addresses, used to serve by itself. It now waits for the command, which took 2 s. Each start and each change of members syncs one small file.

Snapshots of a filesystem or a device are not noticed, nor are copies that an earlier release wrote, nor any on a filesystem that gives no time of birth. The wait also ends if half of the old membership are originals that missed their removal.
Only ext4 has been tried. A filesystem that changed a time of birth in a power cut would make the log wait for the command.
The code for macOS has been compiled, and never run. Some tools there copy the time of birth as well.
