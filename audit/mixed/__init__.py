"""The audit of a mixed fleet: voters, light sites and observers, through every client."""
