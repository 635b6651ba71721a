package hlapi

// A socket's snapshots are made one at a time, and a stock client forgets a subscription that has had no answer for 10 s.
// So this file acknowledges those that have waited long. Their snapshots follow in turn.

// acknowledgeOverdue acknowledges every subscription in the line, if that change is still in it.
// Their events are held from now on, as for a subscription that an action has overtaken.
func (k *socket) acknowledgeOverdue(late *change) {
	k.feed.mu.Lock()
	defer k.feed.mu.Unlock()
	if late.finished || late.overdue || k.life.Err() != nil {
		return
	}
	for _, c := range k.changes {
		c.overtaken, c.overdue = true, true
	}
	k.joinAhead()
	isBeingLeft := map[topic]bool{} // One topic's answers keep their order.
	for _, c := range k.changes {
		if !c.subscribes() {
			isBeingLeft[c.topic] = true
		} else if c.noRoom == nil && !isBeingLeft[c.topic] {
			k.acknowledge(c)
		}
	}
}

// acknowledge answers a change, unless that has been done. The caller holds the feed's lock.
func (k *socket) acknowledge(c *change) {
	if !c.acknowledged {
		c.acknowledged = true
		k.send(message("subscriptionResponse", object{"method": c.method, "subscription": c.subscription}))
	}
}
