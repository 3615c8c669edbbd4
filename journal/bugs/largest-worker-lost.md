# Losing the largest worker lowers the context limit (L20, ruled out)

Found by an independent tester (a model), who read it in the code.

**Reason.** By reading: a suspended worker still counts toward `max_model_len`, so its requests get a retryable 503
until `scheduler.worker_removal_timeout`. After its removal no worker can hold such a request, and the documented answer
to that is a 400.
