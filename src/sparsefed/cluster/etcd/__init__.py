"""The node's etcd member: its process, its log and its cold start."""
