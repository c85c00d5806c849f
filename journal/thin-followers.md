# Followers on thin links

**Decision.** A difference counts its skips in markers, such as JSON's colons, and not in bytes. That makes it a tenth shorter.
