"""Compares a running etcd member with the others, and with the cluster's membership."""
