# A new stream could drop the queued replies of a finished one

**Found by** an independent tester (a model) who read the worker (lead L17). There is no script.

**Cause.** The driver kept streams by their slot, so a new stream replaced one whose last replies still waited for the
emulated link. And a reader's next request, if it arrived before the stream had ended, was decoded as a confirmation,
which closed the connection with "invalid data request".

**Fix.** Streams are kept by their whole id. Input is read as a confirmation only while one is due.

**Tests.** `replies_that_wait_for_the_link_outlast_their_streams`. On 0.3.0 it fails with a reset connection.
