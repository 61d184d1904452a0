# `ea.open` was said to raise `RuntimeError` for a damaged ledger

This proved false on trial. With four bytes of the record overwritten, `ea.open` read the store.
`read_ledger` in src/inspection/offline_store.cc treats a damaged ledger as a lost one, and goes by the disks.
