# Old and new words

Until this entry the code had a vocabulary of its own. An outside reading counted 84 private words, most of them metaphors
for things that the field had already named. What a reader knew from Raft, HDFS, Lustre or mlpack did not carry over, and a
search found nothing. [layout.md](layout.md) tells how they were replaced.

The earlier entries of this journal still use the old words, as does the code that their hashes lead to. This page translates them.

| Membership and recovery | Now |
|---|---|
| raise (the generation); close the list | start a view change; finish it |
| an open list; a closed list | a view change that is under way; one that has finished |
| `Term` | `GenerationState` |
| `Replica` (the class) | `DurableState` |
| muster | block report |
| notice; board; `Registration` (the class) | registration; registry; `Registrar` |
| seat | identity |
| knock; latecomer | join request; joiner |
| roll call | liveness probe |
| accusation, accused, accuser | suspicion, suspect, reporter |
| quarrel | partial partition |
| strike; setback | back-off; timeout abort |
| patience | timeout |
| lease debt | the wait for old leases |
| absentees | down replicas |
| standing | rank info |
| witness | sync observer |
| place (of a launch) | launcher id |
| adopt (a snapshot) | install |
| slack | fault tolerance |
| tip | delta |
| `observe` (the namespace) | `monitoring` |
| closer (of the list) | finisher (of a view change) |
| seam | interface (of `io/`) |

| The data path | Now |
|---|---|
| holder | replica |
| image | encoded block |
| gathering, lingering; ripe | batching, deferred; complete |
| book; case | claim state; `ExtentClaims` |
| wish | extent request |
| loan; borrower; drawn | lock-ahead; grantee; used |
| asker | requester |
| crowd; rush; company, solitude | block statistics; request burst; demand, lone request |
| errand; experience | fetch context; peer statistics |
| prospects, worth; past; habit | hit density; access history; reuse class |
| `History` (of the cache) | `GhostList` |
| deal, hand; loot; survey | assignment; stolen items; poll |
| image (of a block whose parts are being written or merged) | contents |
| round (of the `Outbox`) | batch |
| lend, draw on (a lock-ahead); judge (a claim) | grant, use; decide |
| owner (of a directory in shared memory) | writer |
| settle (a prepare) | record its outcome |

| Dataflow and trees | Now |
|---|---|
| exchange | shuffle |
| district | partition |
| `judge`, `meet`, `urgency` | `score`, `base_case`, `priority` |
| leaver | migrant |
| crown | upper levels |
| patch; bunch | leaf; group |
| scout | prefetcher |
| sifter; meeting | opening test; interaction |
| hazard; shelf | error coefficient; slab |
| sift | classify (gravity); `visit_source` (the traversal) |
| at hand | resident |
| stray point (in gravity's messages) | outlier |

The launchers' older words (keeper, bulletin, mending, founder, elder, heir and the like) went with the code that used them:
see [launchers-state-machine.md](launchers-state-machine.md).

## Words that had several meanings

| Word | It now means only | Its other meanings are now |
|---|---|---|
| `Verdict` | a rule's answer for a pair of nodes | abort cause; `Grant::Decision`; `HandshakeResult`; `Comparison` (`verify`); `Outcome` (gravity) |
| `Piece` | the part of a shuffle's run that is for one bucket | `Segment` (of a checkout); part (of a block); chunk (of a snapshot or a text file); `TargetSet`; `RowRanges`; `Allocation` (of scratch memory) |
| `Place` | nothing | `FileRange`; `Address` (of spilled bytes); `Position` (in the cache's index); `PartKey`; `Candidate` (a neighbour) |
| lane | a lane of a vector register | traffic class (connections); shard (items of a pass) |
| spare | a host that could take a member of etcd | third copy; unused pages; idle cores; scratch |
| settle | to end a run of steps without a tree | resolve (a tentative claim); quiesce (a store) |
| turn | a turn of the event loop | a block's lock; wave (of a shuffle); cursor |
| draft | nothing | dirty block; temporary file |

## Counters and keys

| Old | Now |
|---|---|
| `loans`, `loans_recalled`, `neighbourhood_loans`, `claims_on_loan` | `lock_aheads`, `lock_aheads_recalled`, `neighbourhood_lock_aheads`, `claims_locked_ahead` |
| `knocks`, `roll_calls_unanswered` | `join_requests`, `liveness_probes_unanswered` |
| `lease_debts_paid`, `snapshots_adopted` | `old_lease_waits`, `snapshots_installed` |
| `spares_asked`, `spare_disk_bytes` | `third_copies_asked`, `unused_disk_bytes` |
| `pieces_logged` | `parts_logged` |
| `leaver_shares` (of `bench job`) | `migrant_shares` |

Formats on disk have not changed. So a few old words remain in the ledger's keys and folders (`notices`), in the keys of a saved
tree (`lanes`, `districts`).
