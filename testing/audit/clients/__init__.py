"""Clients that write down what they send and what they get back."""
