package status

import "fmt"

// diagnoseStrangers names the nodes in whose place another process answers.
func diagnoseStrangers(r *Report) (problems []string) {
	for _, region := range r.Regions {
		for _, n := range region.Nodes {
			if n.Stranger != "" {
				problems = append(problems, fmt.Sprintf("%s: Passed over, as %s. If that lasts, see the process's own messages.", n.Name, n.Stranger))
			}
		}
	}
	return problems
}
