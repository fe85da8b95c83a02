# N1621: a partly zeroed part ended the starting server with OutOfMemoryError

**Found by** a model that tested storage on real processes.

**Symptom.** A server whose part read as zeros after 4 KiB exited at its first start, instead of recovering from a peer.

**Cause.** A load runs beside the verification of the files, and lists every message before it checks one. Five zero bytes are a valid empty message, whose position takes 32 bytes of heap. Any other small repeated byte had the same effect.

**Fix.** The scan refuses three empty messages in a row, which no snapshot has, and verifies every 256th message. So a damaged range ends it within 256 messages. Verifying the files first, or every message in the scan, would put a serial pass before each start.

**Cost.** One message in 256 is read twice.

**Test.** `StoredMessageTest.scanStopsEarlyInARangeOfOneRepeatedByte` failed before the fix. The original case now passes.
