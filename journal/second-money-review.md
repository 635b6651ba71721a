# A second review of the rules of money
