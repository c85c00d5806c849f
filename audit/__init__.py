"""A black-box check of Stillframe's promises, which shares no code with the product."""
