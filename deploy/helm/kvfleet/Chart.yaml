apiVersion: v2
name: kvfleet
description: A shared KV-cache pool and global scheduler for LLM serving
version: 0.6.0
appVersion: 0.6.0
# vLLM runs as a sidecar container.
kubeVersion: ">=1.29.0-0"
