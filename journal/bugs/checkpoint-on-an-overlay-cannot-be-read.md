# A checkpoint could not be read through an overlay whose layer has no direct I/O

**Found by** an independent check of the operator's tools.

**How it showed.** `ls`, `verify`, `export` and `--from` failed with "Invalid argument". The fix of [verify-of-a-checkpoint-reads-the-page-cache](verify-of-a-checkpoint-reads-the-page-cache.md) had caused it.

**Cause.** overlayfs accepts `O_DIRECT` for any layer, and only refuses the read.

**Fix.** `try_direct_io` reads one page to find out. The readers of a store had the same mistake, and use it too.

**Test.** `readers_do_without_direct_io_on_an_overlay_whose_layer_has_none` in tests/cluster/test_live_folders.py.

**Cost.** One more page is read of each file.
