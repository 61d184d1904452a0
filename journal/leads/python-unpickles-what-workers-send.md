# Python unpickles what other workers send

The lead: whoever can forge a message can run code, because `Phase.gather` and `Job.loop` use pickles.

That was so while a stranger could put frames into a connection. Every frame and datagram is now signed
([the fix](../bugs/stranger-relays-the-handshake.md)), and a store's folder that others can write to is refused. So a pickle comes only from a holder of the
secret, or from the owner's own disks, and either can already run any code as a worker. No bug is left. Like any program that reads pickles,
a Python job should not resume a store that someone else has made.
