package sessionlock

// unknownOwner is the blocker of a request while another session of the node is committing a grant of its lock.
const unknownOwner owner = 0

// attemptClaims are the keys of the grants that one transaction is committing. The waiters of a node all see a
// lock become free at once. Only one can get it, and the commits of the others would delay its release.
type attemptClaims struct {
	manager *Manager
	keys    []string
}

// tryClaimKey reports whether no other transaction of the node has claimed key.
func (c *attemptClaims) tryClaimKey(key []byte) bool {
	claimant, isClaimed := c.manager.claimedKeys.LoadOrStore(string(key), c)
	if !isClaimed {
		c.keys = append(c.keys, string(key))
	}
	return claimant == c
}

func (c *attemptClaims) releaseKeys() {
	for _, key := range c.keys {
		c.manager.claimedKeys.Delete(key)
	}
}
