# Emptying LMCache's L1 tier skips locked objects

An open lead, confirmed by reading only. It has no script and no test.

When the log drops a deletion's record, the salt's epoch returns to its earlier value, so `ScopeService` calls LMCache's `clear` once. That call keeps
read-locked objects and writes in progress. If a request from before the deletion still holds such a lock when the record is dropped, a later
request can hit the deleted object.

`clear(force=True)` is no fix, because it frees memory that transfers are using. `clear` does not return what it kept, and each retry would
empty the whole tier again. A fix must record the remaining keys and delete each when its lock ends.
