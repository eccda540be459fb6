# Restored meters, clones and second agents

## The problem

The agent noticed a copied state directory by the change time of one empty file. `rsync -a` skips that
unchanged file, and so does a copy of `meter` alone: the meter went from 9,000,000 bytes to 0 unnoticed.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Store the time of the write in the meter, and compare it with the file's change time | Slow flash needs a tolerance of seconds, and each false positive costs a day's budget |
| Compare the meter's change and modification times | A plain `cp` sets both |
| A counter in a second file, or in a file's name | `rsync --delete` restores that too |
| Touch one anchor before each save | A power loss between the two writes looks like a copy |
| **Two anchors in turn** | The meter names the spare one, and then the old one is touched. After a crash at any point the saved meter names a valid anchor |

The anchors switch only when the saved count rises, and at the first save after a start: a copy that counts
at least as many bytes is harmless.
A copy that is made and outdated within one tick of the file system's clock is not noticed.

| The old anchor's `fsync` | MB on days 1 to 3; the limit is 15 |
|---|---|
| Right after its touch, which is one more journal commit | 14.3, 15.7, 15.8 |
| **Just before the meter names it again**, when another commit has usually covered it | 13.4, 14.8, 14.9 |

One run each of `experiments.device.flash_writes --tier 128 --daily-contacts 43`. The price: after a power
loss before that commit, a copy from just before the last rise stays valid until the next start.

## Related decisions

- The lock moved from `credential.json`, which tools replace by a rename, to the directory. An agent whose
  whole directory is replaced restarts before its next step, and so competes for the new lock.
- A new enrollment deleted a list of files, which lacked `history`. It now keeps a list, so that a later state
  file is private by default. A credential names no site, so a unit that enrolls again at the same site also
  loses its history.
- The credential is bound to the factory key at the first start. A clone with another key enrolls anew. At
  first it then waited a day, because its meter was a copy; those bytes were another unit's, so it gets an
  empty meter. A unit whose own meter is valid keeps it.
- The TLS server name selects the gateway's certificate, so it cannot also be the host name. Sending the host
  until the first rotation would hide a filtering proxy until that rotation cut the site off. The error and the
  documentation name the cause instead.
