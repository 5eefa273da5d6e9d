"""An audit of Harbor Watch from outside, over plain HTTP and JSON."""
