// Package simulated tests the API's answers on whole clusters in one process. They run on a simulated clock,
// because a node on a starved machine rightly refuses checks that these tests need answered. With -real-clock
// they also show that the largest cases fit within the limits on time.
package simulated
