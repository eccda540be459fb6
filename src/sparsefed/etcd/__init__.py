"""Everything that starts, checks or repairs a voter's etcd member. `storage` has its client."""
