# Sixty thousand writes a second
